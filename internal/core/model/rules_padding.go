package model

// KnownPadding keeps the size of a torrent's pad files (BEP 47), and takes none of those bytes for a hidden download.
const KnownPadding = Rule(Level5)
