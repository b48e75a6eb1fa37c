from sim.seeds import main
from sim.write_offs.story import WriteOffs

if __name__ == "__main__":
    raise SystemExit(main(WriteOffs))
