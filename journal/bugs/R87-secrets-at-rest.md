# R87: data directories and backup files hold secrets in the clear

**Found by** the developers, who documented it.

**No promise is broken.** Nothing was changed.

The manual says that both are unencrypted, and that erased data stays until logs, snapshots and backups are replaced. Only a continuous backup is promised to be encrypted, and it is. The installation gives the data directory mode 700, and a backup's file is made with mode 600.

A node must restart unattended, so its key would lie beside its data. The disk's own encryption does that job.

**Cost.** None, since nothing was changed.
