from sim.archive.story import Archiving
from sim.seeds import main

if __name__ == "__main__":
    raise SystemExit(main(Archiving))
