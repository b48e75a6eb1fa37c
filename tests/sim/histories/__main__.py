from sim.histories.story import History
from sim.seeds import main

if __name__ == "__main__":
    raise SystemExit(main(History))
