from sim.seeds import main
from sim.within.story import Coupled

if __name__ == "__main__":
    raise SystemExit(main(Coupled))
