# R89: a node's credentials are trusted wholly, and never expire

**Found by** the developers, who documented it.

**No promise is broken.** Nothing was changed.

The promises assume that no node with a valid certificate lies, as Raft does. A removed node's certificate is refused, and its copy of the operator's token ends with a rotation. Faults in those two were bugs: see [N74](N74-replacement-accepts-a-removed-node.md) and [N66](N66-leaked-token-survives-a-rotation.md).

No program can make a removed machine forget the passkeys. Certificates that expire would stop an unattended cluster, and replacing the authority in place would be a feature.

**Cost.** None, since nothing was changed.
