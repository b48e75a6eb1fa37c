# One large FMU took its whole supplier offline

**How it showed.** Found by the directed tests of 0.4.0. A model with a table of 640,000 values was added, and a run of another model
never stepped again. Eighteen middling models did the same.

**Cause.** The broker refused a whole offer for one interface of over 4 MiB, and an offer was one message of at most 64 MiB. Either
closed the link, and the host sent the same again.

**Fix.** `wire/offers.py` judges each model alone. The host does so first, and `convoy host status` names what it leaves out and why.
The broker does so again, but still closes the link for variables that no FMU has, which only a lying host sends: leaving those out
quietly failed `test_no_lie_harms_another_run_or_the_broker`. An offer travels in parts of about 1 MiB, and counts once it is whole. All of a host's interfaces may take
256 MiB; those already on offer keep their place. Of the offers that find a link full, only the newest is sent.

**Cost.** Each change still sends the whole offer. A host's policy for all its models is one statement of at most 4 MiB. Beyond
that, the models with the longest are named and stated as closed, since leaving terms out would open what they close.

**Test.** `tests/host/models/test_unfit_models.py` and `tests/broker/directory/test_catalogue.py`.
