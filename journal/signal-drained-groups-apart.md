# One signal drained a launcher's groups on different steps

The model tester `tester-operator3` saw it in 3 of 101 stops with short steps. The last step was then on two disks, and DiLoCo ended with other weights. Release 0.6.0 has it too.

The launcher sent one `Drain` per group, and a step boundary could fall between them. Each now has `drains_launcher`, so the first one drains every member of that launcher. The tester's script then passed 80 stops.
Groups of different launchers, and members that a scheduler signals directly, can still leave on different steps, which is a known issue.

Test: `tests/scenarios/test_launcher_drains.py`.
