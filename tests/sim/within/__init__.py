"""The whole system, with runs that are coupled within a band."""
