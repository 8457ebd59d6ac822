# A forced recovery mixed two histories

The model tester `known` forced one group on alone. The other two later continued with an empty service, and the first one's return
took the saved step from 110 to 52. A force that had started no epoch also refused the current groups.

**Cause.** Both histories had one job id, a higher generation replaced any history without a notice, and a forced recovery
ignored all late reports.

**Fix.** A force adds a random amount to the number in the job id. It keeps the form of a rollback's id, so exports and framework
checkpoints order it unchanged. A service that has saved steps which a reported generation lacks stalls. A newer epoch, commit or
schedule cancels a force before its first epoch.

**Limit.** Nothing can prevent the revival itself, since the absent groups see what they would see without the force. The operator
may have to force twice.

**Tests.** `tests/scenarios/test_forced_histories.py` and `newer-history-cancels-a-force`.
