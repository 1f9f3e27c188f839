# F19: a failed write on encrypted uTP kills the witness process

**Found by** the tester of witnesses and conviction.

**How it showed.** A seeder called by uTP with RC4, served two blocks and reset. The process died with a nil dereference in
`rc4.XORKeyStream`. A stock Transmission did the same when the machine lost its address for half a second.

**Cause.** The library drops its cipher after a short or failed write. The connection wrote again: its cancels when hanging up, or a
trial's `have all` before the reset.

**Fix.** `Conn.Flush` is the only writer after the handshake. It remembers its first failure, and writes nothing after it.

**Cost.** None.

**Test.** `TestNothingIsWrittenAfterAFailedWrite` in `internal/witness/wire` panics without the fix.
