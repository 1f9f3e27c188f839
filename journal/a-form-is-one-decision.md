# A form is one decision, and a pardon pays what it showed

## Double clicks

A double click on Pardon, Ban or Revoke sent the form twice. The first made the decision, the second was refused as stale, and the browser showed only the second answer: "Nothing changed".

The console runs no script, so it cannot disable the button. Each showing of a form now has a random field, which becomes the write's idempotency key. Both sendings are then one write, on any node, and get the same notice.
Putting that into the CSRF token would have covered every form, but a program that reuses one token to pause, resume and pause again would have lost its third write.
The API had the same fault: a repeated revocation said `already_revoked`.

## Pardons

A pardon was refused whenever its amount had changed, which [kept a button for 100 MB from paying 1 GB](bugs/F102-stale-page-decides.md). For a member that kept announcing, the amount changed with every verdict.

| option | why not, or why |
| --- | --- |
| Pay everything | That is the earlier fault, and a payment cannot be taken back. |
| Refuse only past a tolerance | It pays more than it showed, and still refuses a member whose claims are large beside its total. |
| Pay what was shown, and say what is left | Chosen. The member is in good standing after it, so a second pardon has only a small rest to pay. |

The bytes are found by bisection on the price of their holds, because each has its own multiplier.

## Lists and counts

- "Largest claims" stopped at the conviction, like the audits. It now reads the latest verdicts too.
- "Upload by torrent" has pages and a count. Every other list that is cut says where.
- A deleted torrent is marked wherever it is named, and its held bytes are not said to wait for traffic.
- Coverage was witnesses' bytes over members' downloads, which passes 100% on an idle site. An earlier fix had capped it in the console alone, and the two then disagreed. Both now give the witnesses' share of all downloads.
- The counts of torrents and members included the deleted and the erased.
