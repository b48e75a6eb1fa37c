from sim.seeds import main
from sim.years.story import Story

if __name__ == "__main__":
    raise SystemExit(main(Story))
