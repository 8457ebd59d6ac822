# Failure domains

## Problem

Nine groups alternated among three zones. The stripe order puts groups a third of the job apart next to each other, which
here put all three copies of a chunk into one zone, and a power cut with that zone's disks destroyed the job. A gradient
also crossed between two sites 6 to 12 times.

## Stripes

Sorting the groups by path before the same stride separates rank 0 at every level. Groups that span domains need a search:
bounded exchanges lower a cost in which three copies in one domain outweigh any pairs.

A domain with more than two thirds of the groups cannot be separated with equal stripes. Removing some of its groups from the
holders would do it, but one machine in a second site would then store the whole shard and every update of a large job. The
status reports the domain instead.

## All-reduce

The sites are the rows of the existing grid. Its sums are ordered by group number, which with interleaved sites differs from
column to column, so tied weights would get different means with three sites. A column now sums in the order
of its rows. A third level for large sites worked in a first version, but the grid that resumes a failed attempt has only two. With 24 interleaved groups, 1.1 gradients cross in each direction per step.

A bfloat16 gradient crosses 1.5 times by calculation: each direction carries half of it as float32 partial sums, and half as results. Partial sums in bfloat16 would give 1.0, but add a rounding whose error is relative to
the site's sum, and so is unbounded relative to the mean if the sites' sums cancel. A budget of 1.1 leaves at most 19 bits per partial sum, with 11 significant bits against the 24 of today. Neither is as exact, so neither was built.
