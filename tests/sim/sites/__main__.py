from sim.seeds import main
from sim.sites.story import Sites

if __name__ == "__main__":
    raise SystemExit(main(Sites))
