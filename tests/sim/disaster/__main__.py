from sim.disaster.story import Disaster
from sim.seeds import main

if __name__ == "__main__":
    raise SystemExit(main(Disaster))
