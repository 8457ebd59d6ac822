# The status was seconds old after a large growth was dropped

`test_nonsensical_messages_in_a_session_change_nothing` failed in five of six runs, since its status was cached for over 5 s.
The cache's lifetime grew with the service's table of groups, which a request can enlarge and which never shrinks. It now
follows the current group limit. The table still keeps its size until the service restarts.
