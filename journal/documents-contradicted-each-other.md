# The documents contradicted each other

Row test-4. A model reviewer listed twenty contradictions, Y1 to Y20 of PROMISES.md.

| Rows | Resolution |
|---|---|
| Y1 | P6 has its wording of 0.5.0 again. What still violates it is in the known issues. |
| Y2, Y6, Y7 | The deployment guide and the page on stalls name the operator's force and the slower takeovers. P7 and P5 are unchanged, so those stalls remain open bugs. |
| Y3, Y4, Y17 | The summary of the guarantees links the restored copies, which the README also lists. The new job after a growth is a known issue. |
| Y5, Y12, Y13, Y16, Y18, Y19 | Each sentence now states the behavior. |
| Y8 | `resize` has the job's real limit of 4,096 groups. |
| Y9 to Y11 | The help texts are corrected. |
| Y14, Y15 | The README marks the older figures, and gives both samples of the join. |
| Y20 | The docstring had been corrected. |

Several wrong results are still both a limit of the guarantees and a known issue.
