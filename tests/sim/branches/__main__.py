from sim.branches.story import Story
from sim.seeds import main

if __name__ == "__main__":
    raise SystemExit(main(Story))
