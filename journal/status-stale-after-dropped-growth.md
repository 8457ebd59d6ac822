# The status was seconds old after a large growth was dropped

`test_nonsensical_messages_in_a_session_change_nothing` failed in five of six runs, since its status was cached for over 5 s.
The cache's lifetime grew with the service's table of groups, which a request could enlarge and which never shrinks. It now
follows the current group limit.

The table's size also lengthened the service's ticks and timeouts. A request no longer enlarges it: an added group enters it when it connects,
or with the resize's epoch. Test: `test_dropped_growth_leaves_only_connected_groups_in_the_table`.

The model tester `change-check` found that `drain` then called an absent group of a pending growth "outside" the job. It now compares
with the group limit. Test: `test_drain_of_an_absent_added_group_names_its_absence`.
