"""What customers type: checking, submitting, following and reading runs."""
