# A state of many tensors never healed

A model tester trained a state of 210,816 tensors. Every heal failed with `no source has the manifest`, because the manifest was inside the response's frame, whose limit is 16 MiB.

Manifests now follow the frame, as chunks do, up to the 256 MiB of a stripe's header. A list of tensors above 224 MiB, which is about three million of them, is refused when it is first
encoded. A probe that is receiving a manifest is not overdue, or else up to 32 sources would send it at once.

Test: `tests/healing/test_large_manifest.py`, which replaces an expected failure.
