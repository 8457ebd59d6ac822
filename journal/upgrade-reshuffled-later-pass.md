# An upgrade reshuffled a stream's current pass

**Found by.** The model tester `tester-adapter`. A job of 0.6.0 read pass 0 in order and shuffled later ones. After the upgrade, pass 1 had 389 of 400 samples, without a warning.

**Cause.** All streams got the common seed, while `sample_order` covers only 48 items of stream 0, which had not changed.

**Fix.** Streams keep the seeds of 0.6.0 unless their first 48 items depend on the common seed. With that seed, `sample_order` always differs, so a stored job is refused at its start.
`has_common_seed = False` then resumes it exactly.

**What it costs.** A stream that draws its partition only after those items, as in later passes, has its own seeds again and overlaps the others, as in 0.6.0. It must declare
`has_common_seed = True`. That is a known issue with a strict expected failure.

**Options that were rejected, without a trial.** A probe of pass 1 cannot tell a shuffle of the stream's own shard from a partition without reading the whole pass, so it would refuse
the tester's job. The job's record of a seed scheme arrives only after the loader has declared its inputs.

**Tests.** `test_streams_with_their_own_seeds_have_the_order_of_0_6_0`, whose values come from 0.6.0, and `test_common_seed_changes_the_sample_order_input`.
