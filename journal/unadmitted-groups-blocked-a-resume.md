# Groups that were never admitted blocked a resume

The model tester `proofs-check` grew a job from three to five groups with `min_replicas=2`, and stopped it during the warm-up of the
added ones. Its next start waited for `recover --force`, with every disk intact. Version 0.4.0 resumed.

**Cause.** The added groups counted as lost disks. The reports of all members of the epoch were no proof either, since one restarted
group was discounted.

**Fix.** No restarted group is discounted once every group is present, in proofs and in quorums.

**Cost.** One old disk beside `min_replicas` empty ones can complete such a proof, as it already could beside one fewer.

**Test.** `tests/scenarios/resize/resume-before-the-admission.txt`.
