package model

// Cause says why an announce counted what it did, or why it was not acknowledged. Zero is unknown.
// Causes pass between nodes, so their numbers are never reused.
type Cause uint8

// The causes that a shard gives for an announce that it has applied.
const (
	CauseCounted Cause = iota + 1
	CauseUnchanged
	CauseOnlyDownloaded
	CauseFirst
	CauseAwaitsProof
	CauseOvertaken
	CauseUnproven
	CauseImportedElsewhere
	CauseNewBase
	CauseOtherHash
)

// The causes of a final refusal.
const (
	CauseMalformed Cause = iota + 32
	CauseUnknownPasskey
	CauseUnregistered
	CauseNotApproved
	CauseSecondHash
	CauseDisabled
	CauseMayNotLeech
	CauseNoSlot
	CauseClientNotAllowed
	CauseClientDenied
	CauseAgentContradicts
	CauseAddressBanned
	CausePortBanned
	CauseRecordLimit
)

// The causes of "try again".
const (
	CauseUnavailable Cause = iota + 64
	CauseShed
	CauseTooOld
	CauseLimited
	CauseMovingIn
	CauseNoMemory
)

var causes = [...]struct{ name, reason string }{
	CauseCounted:           {"counted", "The client's upload has risen, and that is counted."},
	CauseUnchanged:         {"unchanged", "The client reported nothing that was not counted already."},
	CauseOnlyDownloaded:    {"only_downloaded", "The client reported more download, and no more upload."},
	CauseFirst:             {"first", "This is the client's first announce on this torrent, so counting starts from its totals."},
	CauseAwaitsProof:       {"awaits_proof", "Some of this upload counts only once the client's next request shows that this one is no old copy."},
	CauseOvertaken:         {"overtaken", "A later announce of this client arrived first, or this is a copy of an old one."},
	CauseUnproven:          {"unproven", "The client may have restarted, or this may be an old copy. Its next announces will show which."},
	CauseImportedElsewhere: {"imported_elsewhere", "This peer was imported with another address, and counts once that has been silent for two intervals."},
	CauseNewBase:           {"new_base", "The tracker cannot tell how much of this was counted before, so counting starts again from these totals."},
	CauseOtherHash:         {"other_hash", "The site has this hybrid torrent twice, and this client is counted under its other hash."},

	CauseMalformed:        {"malformed", "The request is malformed."},
	CauseUnknownPasskey:   {"unknown_passkey", "The passkey has been replaced, so the client needs the new torrent file."},
	CauseUnregistered:     {"unregistered", "This is an unregistered torrent: the site never had it, or has deleted it."},
	CauseNotApproved:      {"not_approved", "The site's moderators have not approved this torrent."},
	CauseSecondHash:       {"second_hash", "This hybrid torrent is counted under its other hash, so nothing is lost."},
	CauseDisabled:         {"disabled", "This account is disabled or banned."},
	CauseMayNotLeech:      {"may_not_leech", "This account may seed but not download."},
	CauseNoSlot:           {"no_download_slot", "All of this account's download slots are in use."},
	CauseClientNotAllowed: {"client_not_allowed", "This client is not on the allow list."},
	CauseClientDenied:     {"client_denied", "This client is on the deny list."},
	CauseAgentContradicts: {"agent_contradicts", "This client's user agent contradicts its peer id."},
	CauseAddressBanned:    {"address_banned", "The client's address is in a banned range."},
	CausePortBanned:       {"port_banned", "The client listens on a banned port."},
	CauseRecordLimit:      {"record_limit", "The tracker has no record by which to count this announce."},

	CauseUnavailable: {"unavailable", "The cluster did not answer in time. This announce may have counted, and otherwise the next carries its bytes."},
	CauseShed:        {"shed", "The node was too busy. The next announce carries these bytes."},
	CauseTooOld:      {"too_old", "The announce waited too long. It may have counted, and otherwise the next carries its bytes."},
	CauseLimited:     {"limited", "This passkey made too many requests. The next announce carries these bytes."},
	CauseMovingIn:    {"moving_in", "The site was still moving in. The next announce carries these bytes."},
	CauseNoMemory:    {"no_memory", "The tracker had no memory for a new peer. Counting starts with the first announce that it takes."},
}

// Causes is one more than the highest Cause.
const Causes = Cause(len(causes))

// Applied reports whether a shard gave this cause.
func (c Cause) Applied() bool { return c < CauseMalformed }

// Passing reports whether the client was told to try again.
func (c Cause) Passing() bool { return c >= CauseUnavailable }

// String is empty for a number that is no cause.
func (c Cause) String() string {
	if c >= Causes {
		return ""
	}
	return causes[c].name
}

// Reason explains the cause to a member.
func (c Cause) Reason() string {
	if c >= Causes {
		return ""
	}
	return causes[c].reason
}
