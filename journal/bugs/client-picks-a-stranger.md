# A client with one stale address wrote to another cluster

**Who found it.** An independent test of default settings.

**How it showed.** Two addresses of three were right, and up. Another cluster had the third by then. 31 of 120 confirmed `Put`s of the Go client went there, and 37 of 120 of `drover put`.
By reading, `backup` and `drain` could go astray too, and a command could change clusters between two of its calls. Separate certificate authorities prevent it.

**Cause.** The first address to answer decided. [Nodes had been mended](join-list-names-two-clusters.md) a release before, and clients had not.

**Fix.** Once one address has answered, `CompareList` greets the others, and the start fails if any is in another cluster. A command then keeps all its connections to that cluster, as the Go client already did.

| Choice | Why |
|---|---|
| Refuse, and do not go by the majority | Two stale addresses of three are as likely as one, after a cluster has been replaced |
| Ask until four have agreed | A thousand clients with a list of 80 would cost 80,000 handshakes. To go wrong now takes five strangers in a row |
| Wait 0.1 s for silent addresses if most have agreed, and else 0.5 s | A machine that is off answers nothing, and a dial takes seconds to fail. A refused connection costs no wait |
| Do not look again later | A running client whose own cluster is well should not fail because an address that it no longer needs has been reused |

**Cost.** Up to four more handshakes at a start, side by side, and that wait if a listed machine is silent. A list of one address costs nothing.

**What stays.** If only strangers answer, nothing tells a client that they are.

**Tests.** `TestClientsAndCommandsRefuseAListWithTwoClusters`, and `TestAListIsComparedWithoutWaitingLongForTheDead` in virtual time.

**An independent test** delayed the one right address of three, and had two strangers agree. 14 of 20 puts then went to those, after the wait of 0.1 s. The manual had named only the longer wait, and now has both.
