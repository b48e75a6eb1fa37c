# Another local user could take a dashboard session

**How it showed.** A program on `::1` got the link's token, as Chromium tries that address first. The token also stood
in the browser's arguments. A spent link worked again after its broker's restart, and a copied cookie outlived signing
out.
Found by the directed tests of 0.4.0.

**Cause.** The tunnel held only `127.0.0.1`, the link went to `webbrowser.open`, spent links were kept in memory, and
nothing recorded a sign-out.

**Fix.** The tunnel holds its port on both addresses, or takes another. The browser gets a file of mode 0600 that leads
to the link. A broker draws a random word as it starts, and a link must name it. A sign-out is an entry in the
directory, which keeps each user's last 1,000.

**Cost.** Making a link takes one request. A browser that cannot read `TMPDIR` needs the printed link, and `--direct`,
or a command that is killed, leaves the small file behind. Signing out needs a majority; the page goes on asking.

**Test.** `tests/web/test_getting_in.py`, `test_a_spent_link_stays_spent_after_a_restart_whatever_the_users_clock` in
`tests/web/test_passes.py`, and `test_signing_out_voids_every_copy_of_the_cookie_and_no_other` in
`tests/web/test_site.py`.

**Tried.** Refusing links from before the start by their time was rejected on paper. A user's clock that is ahead would
let a spent link in, and one that is behind would keep fresh ones out.
