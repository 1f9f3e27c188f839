# Notices and refused forms in the console

A moderator lost a typed reason to every error, and Back showed "The ban is confirmed" over a member who had since been pardoned. The console runs no script.

**Notices.** A cookie that is read once would also drop the notice on a reload, which a test relies on. So the notice stays in the URL, and its signature covers a random
cookie that the next page ends. My first version deleted that cookie, and passed without a browser. Chromium then restored the old page from its back-forward cache,
notice and all, although it is `no-store`. Overwriting the cookie with an empty value makes Chromium load the page again. I did not trace why a deletion does not.

**Refused forms.** Offering the same form on the page of the problem does not help with "choose a member", or with a decision on a member that has changed. So a form names its page,
and that is rendered again as it is now, with the cause and what was typed. When the cluster cannot answer there is no such page. The form is then offered again with
its idempotency key, so it takes effect once.

**Lifted bans.** A revocation lifted a ban with a blank reason, and only admins can read the audit log. Which step lifted a ban cannot be read from the steps, and the page
reads only the last 2,000 verdicts. So the ledger keeps that step's place for each member that was ever unbanned.
