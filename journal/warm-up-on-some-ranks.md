# Only some ranks got a warm-up after an abort

Model testers listed this documented limit. A rank in `use_saved_state` learned of an abort before its next
step, and relabelled that step as a warm-up with the previous index. Its siblings had already started it, so a
collective that depended on either field lacked partners.

A group of several ranks now relabels no step. Its gradient is still discarded, and the PyTorch adapter still
exempts it from the comparison between ranks. Making all ranks wait would end the overlap of a step with the
previous commit, since no rank knows whether a sibling will call `use_saved_state`.

Test: `tests/member/test_uneven_warmup.py`.
