package model

// ReadsNameTheirVoter has a forwarded read say that its sender's replica follows the leader, which spares a round trip.
const ReadsNameTheirVoter = Rule(Level6)
