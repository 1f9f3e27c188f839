package model

// Promotions lets the site's multipliers replace a torrent's, and a torrent's owner have a multiplier of upload of its own.
const Promotions = Rule(Level6)
