# The status of a large batch never arrived, and closed links between brokers

**How it showed.** Found by the directed tests of 0.4.0. A batch of 4,000 runs of 181 units with long names could not be cancelled,
shown as JSON or exported. A plain `convoy status` over 800 runs of 1,000 units closed the links between brokers.

**Cause.** A broker's findings and a client's reply were each one message, and passed 160 MiB. So could the list of models.

**Fix.** A broker stops its findings at 4 MiB and says that it has more. A reply holds about 8 MiB and the ids of the rest, which
the client asks for next. A cancellation still reaches every run with its first page. The models come in pages too, and the
suppliers' terms are applied to large ones in slices. Deletion and retention keep only each run's outcome, and the cache of final
statuses is limited in bytes.

**Cost.** Pages are not of one moment. Each page of runs that lack their brokers waits out its own grace, of 1 to 6 s. A program that
sends `GetStatus`, `Cancel` or `GetModels` itself must follow `rest` or `next`.

**Test.** `tests/broker/api/test_pages.py`.
