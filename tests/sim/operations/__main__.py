from sim.operations.story import Operations
from sim.seeds import main

if __name__ == "__main__":
    raise SystemExit(main(Operations))
