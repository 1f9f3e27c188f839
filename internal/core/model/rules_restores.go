package model

// FreeAcrossRestores charges nothing for a download between a client's last announce in a backup and its first after the restore.
const FreeAcrossRestores = Rule(Level6)

// DatedPurchases lets a grant say when its token was bought, and ignores one that has been spent since.
const DatedPurchases = Rule(Level6)

// PeerlessMoves infers no lost snatch after a restore whose backup may lack clients that ran at another tracker.
const PeerlessMoves = Rule(Level6)
