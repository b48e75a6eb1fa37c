"""What `convoy host check`, `replay`, `usage`, joining and `convoy qualify` do."""
