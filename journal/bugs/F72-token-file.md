# A node started with a token that nobody could match

**Found by** the tester who checked users' reports.

**How it showed.** With a byte order mark, a comment line or UTF-16 in its `token_file`, a ready node answered the operator's token with 401.

**Cause.** The whole file, less outer white space, was the token.

**Fix.** A byte order mark is dropped, as it is from `node.toml`. A file that is not one line of printable UTF-8 stops the node, with the file's name.

**Cost.** None.

**Test.** `TestATokenFileGivesTheTokenOrIsRefused` in `internal/node/config`.
