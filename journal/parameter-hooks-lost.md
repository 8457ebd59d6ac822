# A resume lost a parameter's gradient hook or attribute

**Found by.** A model tester.

**How it showed.** Step 3 called `model.weight.register_hook`, or assigned `model.weight.scale`. After a resume, the weights differed from an uninterrupted job's, without a refusal.

**Cause.** `ModuleScanner` ignored parameters, since the job saves their elements.

**Fix.** A parameter's path, such as `model.weight`, is dirty while its gradient hooks or its public attributes differ from the initial ones. The [trials](stale-read-trials.md) of module attributes then apply.
The package's own hooks are ignored.

**Cost.** The scan takes 0.37 ms more per step for 300 parameters. No property observes the assignment of a parameter's attribute,
so one that gets a new value in each step doubles the computation, until `derived_attributes=` names the parameter.

**Open.** Hooks are compared by their code, so a hook that replaces one with the same code and another closure is missed. A comparison by identity was rejected without a run:
the end of a trial would restore a hook whose handle the program has overwritten, so a correct program that registers its hook anew in each step would get two.

**A reverted attempt.** 624bdaf5 also compared the hooks' bound values, and a trial exchanged the functions under the current keys, so the program's handles stayed valid. The digest kept only the names, since a logging hook's closure may differ in each step and each process.
That refused the replaced hook. A model tester then found two correct programs that it refused too, and that 0.6.0 ran:

- Lightning's or the Trainer's start of an epoch replaces the hook. The job was refused without a fault (8 of 8 runs, one of them the resume of a job that 0.6.0 had stored).
- Each step replaces the hook, and the job restarts before the closure first changes (5 of 5 runs).

By the tester's reading, a parameter's path never counts as assigned, so a new closure looks like an earlier step's change. A fix needs a record of such assignments, and no tester could have checked it before the release.

**Test.** `tests/torch_adapter/test_parameter_changes.py`.
