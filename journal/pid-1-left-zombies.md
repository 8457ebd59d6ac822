# A launcher as PID 1 left zombies

Row stall-10, found by a model tester with `environment/pid-1-leaves-zombies`. The reaper collects the members' descendants, but the orphans of `kubectl exec` go to PID 1, which never waited for them.

As PID 1, a command now has a thread that reaps each child that was a zombie in two scans, 2 s apart. The code that has started a child so gets its exit code first.
A forked init process was rejected: it must forward signals, so a signal to the whole process group would reach the launcher twice, and a second SIGTERM skips the last upload.

Test: `tests/launcher/test_container_init.py`.
