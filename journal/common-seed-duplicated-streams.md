# A common seed made streams equal

**Found by.** The model tester `tester-adapter`, in the fix of [wrong-9](stream-seeds-broke-partition.md). Four shuffling loaders with a random augmentation gave 10 distinct batches of 40.

**Cause.** `choose_seeds` compared only streams 0 and 1, and took the noise of their own block seeds for a difference of their samples.

**Fix.** The probe gives every stream the same block seeds and compares all streams. If any two are equal, all keep their own seeds. Generators that the program has seeded
equally get one seed, and others get different ones, so a partition within each source also holds. That was a lead of the tester, as was the first item's shared noise, which is gone
where the seeds decide nothing else. The attribute `has_common_seed` replaces the probes.

**Options.** Only a declaration would need no probe, but either default makes one kind of program silently wrong. Refusing equal streams would stop correct programs of 0.6.0.
Streams that differ in a tag, and that the program expects to sample independently from equally seeded generators, still get the same order and must declare it.

**Cost.** Each loader reads up to 192 further items. If the seeds decide the order, each process opens every stream once, and if the streams have a `generator`, it creates each once more.

**Tests.** `test_streams_that_only_seeds_distinguish_have_different_samples` and `test_generators_that_are_seeded_by_source_keep_each_partition`.
