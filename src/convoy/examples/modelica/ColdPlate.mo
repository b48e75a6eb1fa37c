model ColdPlate "The battery's coolant loop: a pump, a chiller with a heater, and a plate of five stretches"
  import Common.*;
  parameter Temperature temperature0 = 293.15;
  input Power pack_heat, conditioning "Above 0 it warms the coolant";
  input Integer pump_percent(start = 30);
  input Temperature ambient;
  output Temperature inlet, outlet "The metal at each end";
  output Temperature coolant(start = temperature0, fixed = true) "In the chiller";
  output Flow coolant_flow(start = 0.05, fixed = true);
protected
  constant Integer n = 5;
  Temperature metal[n](each start = temperature0, each fixed = true), fluid[n](each start = temperature0, each fixed = true);
  Power taken[n];
equation
  0.8*der(coolant_flow) = 0.003*pump_percent*(1 - 0.4*ramp(coolant, 293, 243)) - coolant_flow;
  2*glycol*der(coolant) = glycol*coolant_flow*(fluid[n] - coolant) + conditioning;
  for i in 1:n loop
    taken[i] = (60 + 1200*coolant_flow)*(metal[i] - fluid[i]);
    2200*der(metal[i]) = pack_heat/n - taken[i] - 1.5*(metal[i] - ambient);
    0.8*glycol*der(fluid[i]) = glycol*coolant_flow*((if i == 1 then coolant else fluid[i - 1]) - fluid[i]) + taken[i];
  end for;
  inlet = metal[1];
  outlet = metal[n];
end ColdPlate;
