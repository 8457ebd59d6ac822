# A second Replica refused state that the program had not changed

**Found by.** The model tester `tester-adapter`, in the fix of [wrong-8](stage-discarded-changes.md). Five programs of 0.6.0 ended with `unsaved change` after their first stage.

| Program | Cause | Fix |
|---|---|---|
| It changes `state=` in a step and then breaks. | Only the saved entries were compared. | An entry may also have its value at the end of the last loop. |
| It evaluates other weights and restores its own. | A version counter stood for the bytes. | The same description has the parameters' digests. |
| Prodigy adds tensors to `param_groups`. | The next Replica's codec marks them as its originals. | The comparison ignores that mark. |
| A retry creates only its optimizer again. | All or nothing had to be new. | In the same stage, an entry may have its value from the first Replica's opening. |
| Each stage creates all objects. | It was refused on purpose. | A state that wholly equals the first opening continues the job, like a new process. |

**Cost.** One more hash of the state at each loop's end, in a Replica with a `stage`. A reset to exactly the initial values is discarded with a warning in the last two cases, as in 0.6.0.

**Tests.** `test_stage_changes.py`.
