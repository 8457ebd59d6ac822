# Where the time of the main job goes

## The question for many machines

The main job has 256 groups whose ranks hold 5 GB each. One machine with 128 GB holds three such ranks, so every full-size figure so far
has a one-level all-reduce over loopback, a shared disk and no tail. Only separate machines can show how long a step takes when 5 GB ranks
use the two-level all-reduce, how much of that is waiting for the slowest machine, and what a lost machine then costs.

Twenty machines are the smallest job with two levels and some margin, and check the method. The tail grows with the machine count, so the table
itself needs the full 256 groups.
