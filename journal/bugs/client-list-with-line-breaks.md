# A list of clients with line breaks locked every client out

**Found by** the second tester of the operator's tools.

**How it showed.** Two prefixes on two lines were taken for one, which no client has.

**Cause.** The flag splits only at commas.

**Fix.** An item with a space or a line break in it is refused, and the message asks for commas. The API still takes any prefix.

**Test.** `TestAListThatIsNotSeparatedByCommasIsRefused`.
