# 2421: A stolen intermediate stays harmful after `rotate` (fixed for the dashboard; the rest cannot be)

**How it showed.** A viewer that knew an intermediate to be void refused a link to a broker that it had certified. The same profile's dashboard talked to that broker. Found by a review of the documents of 7361b0ec (K6).

**Cause.** The dashboard's tunnel checked only that TLS led to the root.

**Fix.** For each connection, it compares the number of the certificate below the root with the profile's first that is not void. At its start it dials once to hear that number, as a viewer may run no other command.
Pinning the certificate of a proven link was not chosen: on a shared port, any of the machine's brokers may answer.

**Cost.** One more handshake. Before Python 3.13, the verified chain is only to be had through `_sslobj`.

**Test.** `test_the_dashboard_talks_to_no_broker_of_a_replaced_intermediate`.

## What no code of ours can end

These were reasoned, and not tried.

- **Callers of `/v1`.** curl or MATLAB talks to the impostor alone, so no program of ours is in that exchange. They trust what the root has signed, and by default fetch no list of revocations. Only another file on their side helps:
  a public certificate in place of `ca.pem`, or a new root. Intermediates that expire would bound the harm, but stop every company when an operator forgets.
- **Keys that the thief has used.** It held all that a broker holds, so its enrolments and renewals are the same bytes as a broker's. Voiding them all is inviting everyone again, which `revoke --all` offers. Only the operator knows who belongs.
- **Receipts.** A host that was off since before the rotation has only receipts of the old intermediate, and may be the only witness of a loss. A forged one looks the same. Ignoring both would serve a restored history as the true one.
  Believing both costs a halt, which loses nothing. A receipt counts only from a member that is not revoked.
