# N71: one request of 15 MiB took a node to 4 GiB

**Found by** the tester of guards and the staff API.

**How it showed.** A line with 7.8 million numbers took a node from 81 to 3,992 MiB.

**Cause.** The parser builds a line's whole tree, at about 500 bytes a value, and only bytes were limited.

**Fix.** Values are counted before parsing, and limited for a line, a request and a JSON body. A process parses few long lines at once. A whole body then waits for a share of memory by its bytes and values. With a budget of 1 GiB, floods of the longest lines, of dry runs and of 64 MiB files had no new peer refused. The limit on JSON bodies was first thought needless, until lists of `{}` took a node to 1,123 MiB.

**Test.** `TestTooManyValuesAreRefusedBeforeTheyAreParsed`.

**Cost.** One token's largest imports are worked on one after another. A report of over 500,000 pieces is refused.
