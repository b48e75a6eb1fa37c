model FinePack "The pack on a finer grid, which costs some 25 times as much"
  extends Pack(sections = 48, shells = 6);
end FinePack;
