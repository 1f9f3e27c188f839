# The pace of snapshots

With 25 million peers and 50,000 announces a second, a node wrote all of its 2.7 GB every 40 s, which took a quarter of a core. It now saves 24 MiB of its state a second, and more only for a shard that has logged half of its size.
