package model

// OrderedFindings judges a window's findings in order of torrent, whichever shard delivers first.
const OrderedFindings = Rule(Level5)
