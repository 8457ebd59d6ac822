# A stream's resume that goes wrong after its first items

**Found by.** Models, from the documented limits (K11). It is narrowed, and still open.

**Narrowed.** A cursor's digest covered one micro-batch, although a resume reads a whole shuffle window. It now covers the window, which costs no read, and one digest of each
window that has a cursor. Cursors of 0.6.0 still match by their first part. `test_resume_that_goes_wrong_after_its_first_batch_skips_nothing[8]` failed before.

**Why no check closes it.** Take a correct stream, and one whose `load_state_dict` loses only the Nth later item. They have equal states and equal items until then. The job has never read that item without
a resume, so it has no digest of it. Only a read from the pass's start tells them apart, and avoiding that read is a cursor's whole purpose. A source without a cursor is read that way.
Publishing each cursor 16 batches late, with the digest of those batches, would only move the limit, and double each seek. It was not built.

**The two other cases of K11 are declarations, and were left.** `is_mutable = True` says that the program changes the source between the last saved batch and the next one, so that batch is no reference. Groups
are still compared with each other. A sampler with `replacement` repeats and omits samples by definition, and its weights may depend on the group.

**Test.** The same test without a window is an expected failure.
