# 3341: A large batch's page kept a passing error of judging for good

**How it showed.** A lead from a tester of the answers, which the test below confirmed. Runs that were counted while a judge or the archive was away stayed `not judged`, though some broke a limit.

**Cause.** The tally judged each run once.

**Fix.** It remembers the runs whose judging gave an error that is no refusal. Each request judges up to 100 of them again, in turn.

**Cost.** That judging. As with a small batch, an open page of an ended batch stops asking, so it takes a reload.

**Test.** `test_a_large_batch_judges_again_what_it_could_not_judge_at_first` in `tests/web/test_night.py`.
