# Recoveries waited for groups that they did not need

The model tester `known` showed four stalls with `min_replicas` healthy groups.

| Stall | Result | Test |
|---|---|---|
| An unfinished shrink needed its whole quorum. | Until a resize has saved a step, the previous configuration's rules apply too. Abandoning it then needs only enough groups to prevent its epochs. | `abandoned-proposal-needs-no-minimum`, `joint-configuration` |
| A standby discounted all restarted groups. | It discounts one, like any service. | `takeover-with-restarted-groups` |
| A new job lacks a group. | Required: the others look like the released groups of a job that shrank to that one. | `tests/scenarios/test_required_stalls.py` |
| The only remaining disk is lost in the first step after a shrink. | Required: the removed groups cannot know whether it saved steps. | The same |

The first draft also required three syncs of each previous or proposed configuration, so a job of three groups needed all of them.
In a model of the configuration rules, 329 searches, nearly all random walks, found no violation without that, and it was dropped.

**Cost.** In its first step, a grown job still needs a quorum of its original groups.
