"""Takes in the owner's FMUs, offers them, and keeps the builds that runs pin."""
