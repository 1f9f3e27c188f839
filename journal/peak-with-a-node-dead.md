# The peak at full size with a node dead

## The questions for separate machines

One machine cannot give three nodes 4 cores, 8 GiB, a disk and a network each beside a generator and other work, so these need separate ones:

1. With 25 million peers, 50,000 plain announces a second and windows due, where does the time go with three nodes and with two, and is p99 at most 50 ms?
2. How long does a node take to be current after ten minutes away under that load?
3. Do the mended backups work there? A backup in one file beside a dead node must finish and shut out no new peer, and a continuous one must restore within a node's 8 GiB, with the same totals.

Three nodes and three generators of 4 cores are the smallest set that answers them. They are borrowed once before the changes and once after.
