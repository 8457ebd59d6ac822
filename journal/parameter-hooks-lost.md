# A resume lost a parameter's gradient hook or attribute

**Found by.** A model tester.

**How it showed.** Step 3 called `model.weight.register_hook`, or assigned `model.weight.scale`. After a resume, the weights differed from an uninterrupted job's, without a refusal.

**Cause.** `ModuleScanner` ignored parameters, since the job saves their elements.

**Fix.** A parameter's path, such as `model.weight`, is dirty while its gradient hooks or its public attributes differ from the initial ones. The [trials](stale-read-trials.md) of module attributes then apply.
The package's own hooks are ignored.

**Cost.** The scan takes 0.37 ms more per step for 300 parameters. No property observes the assignment of a parameter's attribute,
so one that gets a new value in each step doubles the computation, until `derived_attributes=` names the parameter.

**A replaced closure.** Hooks were compared only by their code, so a hook that replaced one with the same code and another closure was missed. A comparison by identity was rejected without a run:
the end of a trial would restore a hook whose handle the program has overwritten, so a correct program that registers its hook anew in each step would get two.
They are now also compared by their bound values, and a trial exchanges the functions under the current keys, so the program's handles stay valid. Such a program then needs two trials.
The digest still has only the names, since a logging hook's closure may differ in each step and each process.

**Test.** `tests/torch_adapter/test_parameter_changes.py`.
