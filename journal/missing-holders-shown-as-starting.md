# A job whose learners had no source was shown as starting

**Found by.** The model tester `audit`, and a browser test by a model.

**Symptom.** With the only holders frozen, the advice was "Nothing". A `missing_data` stall flickered to "starting"
every 5 s, which also failed a test now and then.

**Cause.** A connected but silent member counted as a holder. The status read only the last heartbeat, which a new
transfer clears.

**Fix.** Only responsive groups are holders, and silent ones are named once the learners make no progress. A report
of missing data holds for 5 s, or until the learner advances.

**Test.** `tests/member/test_missing_holders.py`.
