model Pack "96 cells in series, in sections that each have a temperature and a particle in which lithium diffuses"
  import Common.*;
  constant Integer sections = 3, shells = 3;
  parameter Charge capacity = 180*3600;
  parameter Share soc0(min = 0.05, max = 1) = 0.8;
  parameter Share ageing = 0 "The growth of its resistance";
  parameter Temperature temperature0 = 293.15;
  input Current drive_current, climate_current;
  input Boolean contactor_closed;
  input Temperature plate_inlet, plate_outlet;
  output Voltage voltage, lowest_cell, highest_cell;
  output Current current;
  output Share soc;
  output Power power, heat "To the plate";
  output Temperature coldest, hottest;
protected
  constant Real cells = 96/sections;
  constant Share volume[shells] = {(j^3 - (j - 1)^3)/shells^3 for j in 1:shells};
  constant Share scatter[sections] = {sin(2.4*i) for i in 1:sections} "Of manufacture";
  Share filled[sections, shells](each start = soc0, each fixed = true);
  Real outward[sections, shells + 1](each unit = "1/s") "Through each shell's inner face, and through the surface";
  Share mobility[sections];
  Voltage layer[sections](each start = 0, each fixed = true) "Across the double layer", cell[sections];
  Temperature core[sections](each start = temperature0, each fixed = true);
  Power cooling[sections];

  function open_circuit
    input Real x;
    output Real volts;
  algorithm
    volts := 3.45 + 0.35*x + 0.38*x^3 - 0.5*exp(-18*x);
    annotation(Inline = true);
  end open_circuit;
equation
  current = if contactor_closed then drive_current + climate_current + 0.8 else 0 "0.8 A feed the 12 V net";
  for i in 1:sections loop
    mobility[i] = exp(3000*(1/298.15 - 1/core[i]));
    outward[i, 1] = 0;
    for j in 2:shells loop
      outward[i, j] = 3*(j - 1)^2*mobility[i]/1200*(filled[i, j - 1] - filled[i, j]);
    end for;
    outward[i, shells + 1] = current/(capacity*(1 + 0.01*scatter[i]));
    for j in 1:shells loop
      volume[j]*der(filled[i, j]) = outward[i, j] - outward[i, j + 1];
    end for;
    1500*der(layer[i]) = current - capacity/3600*mobility[i]*sinh(5802*layer[i]/core[i]) "Butler and Volmer";
    cell[i] = open_circuit(filled[i, shells]) - layer[i]
      - 330/capacity*(1 + ageing + 0.05*scatter[i])/sqrt(mobility[i])*current;
    cooling[i] = 3*cells*(core[i] - plate_inlet - (i - 0.5)/sections*(plate_outlet - plate_inlet));
    0.004*capacity*der(core[i]) = current*(open_circuit(volume*filled[i, :]) - cell[i]) - cooling[i]/cells;
  end for;
  voltage = cells*sum(cell);
  power = voltage*current;
  soc = sum(filled*volume)/sections;
  heat = sum(cooling);
  lowest_cell = min(cell);
  highest_cell = max(cell);
  coldest = min(core);
  hottest = max(core);
end Pack;
