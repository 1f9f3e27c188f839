# R82: a panic or a differing replica is not mended

**Found by** the developers, who documented it.

**No promise is broken.** Nothing was changed.

The manual promises that such a replica is named in the status, keeps its files and tries again at a restart. A fault may cost time but never a right answer. Skipping the command would lose an acknowledged write, and rebuilding unasked would destroy the evidence. A node exits after a failed sync because it can no longer know what its disk holds.

A command that panics would be a bug of its own. None is known.

**Cost.** None, since nothing was changed.
