# Drafts

These patches are unfinished fixes of [known issues](../../docs/known-issues.md). None has passed the whole suite or a review.
Apply one with `git apply -3`, and delete it once its fix is complete.
