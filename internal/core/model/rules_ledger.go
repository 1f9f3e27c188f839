package model

// ShortPages lets a member shard's leader ask for a few hundred findings to be judged at once, in place of a few thousand.
// Their order stays the same.
const ShortPages = Rule(Level6)
