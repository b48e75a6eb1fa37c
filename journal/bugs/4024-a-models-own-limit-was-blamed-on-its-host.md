# 4024: A model's own limit was blamed on its host (fixed)

**How it showed.** A model capped its own memory, meaning to fall back to a small workspace. It was ended.

**Cause.** The watch judged by the error's number alone.

**Fix.** An error under a limit that is lower than at the instance's start is an answer.

**Test.** `test_the_watch_changes_nothing_on_a_sound_host`.
