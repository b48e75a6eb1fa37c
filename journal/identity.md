# Identity inside the connection

## The problem

Every party must prove who it is, also through a proxy that inspects TLS. Such a proxy ends the TLS session
and opens its own, so a client certificate never reaches the broker. These options were weighed by
reasoning; only the chosen one was built.

| Option | Why, or why not |
| --- | --- |
| Mutual TLS | The simplest, but fails behind such a proxy. Keeping it for direct links would mean two ways in. |
| Bearer tokens | The proxy and its logs would hold a lasting credential. |
| A second TLS or Noise session inside | The proxy could not read or alter anything. But it encrypts twice, and defeats an inspection that the supplier's own IT has chosen. |
| Signed challenges inside the WebSocket | Chosen. It costs one more round trip, and the proxy learns nothing that outlasts the connection. |

The proof is not bound to the TLS session, because behind such a proxy there are two. So whoever can end TLS
can relay a proof. That is why only brokers' certificates carry `serverAuth`, and why a public authority counts
only for a certificate whose hash the broker has signed ([boundaries](boundaries.md#a-public-certificate)). Each signature covers its direction, the broker's name, both nonces and the
protocol version. `tests/wire/trust/test_identity.py` tries a replayed proof, a stolen certificate, and a host that
poses as a broker; `tests/wire/link/test_proxies.py` goes through squid 5.7 and mitmproxy 11.

## Smaller choices

- **The version is in the URL**, and a mismatch is HTTP 426 with a header. A refusal in a frame would be
  unreadable to a peer whose framing differs.
- **An invitation holds the authority's whole certificate**, not its hash. That makes it 536 characters with
  one broker, but there is no first, unverified connection to get right.
- **The broker pushes renewals** on any open link, so no program needs a timer or a command for them. Until
  [keys could change](keys-can-change.md), the key stayed the same, and every broker held the root.
- **A revocation was a name and a time**, until clocks and races voided some. [The register](register.md) replaced that.

## A wrong first version

Joining reused any key that it found in the folder, so that a lost answer could be asked for again. A host
that was revoked because its key was stolen would then have come back with the same key. Now each invitation
has its own pending key.
