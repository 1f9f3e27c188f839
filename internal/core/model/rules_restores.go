package model

// FreeAcrossRestores charges nothing for a download between a client's last announce in a backup and its first after the restore.
const FreeAcrossRestores = Rule(Level6)
