# J40. The authority was asked during its pause

**Found by** the reviewer of the reports, with a stand-in for the authority.

**How it showed.** A 429 with a `Retry-After` of three hours was followed by another order after 15 s.

**Cause.** The library drops that header from its errors.

**Fix.** The transport notes the header, and the pause is stored for a restart, for at most a day. Another node that takes the lead still asks once.

**Test.** `TestAnAuthoritysPauseIsKeptAlsoOverARestart` in `internal/node/acme`.
