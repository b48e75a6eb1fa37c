"""Plain HTTP for other programs. See docs/http.md, and journal/plain-http.md."""
