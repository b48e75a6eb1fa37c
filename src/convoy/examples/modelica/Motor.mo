model Motor "A permanent-magnet machine of four pole pairs, with its losses and five temperatures"
  import Common.*;
  parameter Real resistance(unit = "Ohm") = 0.009;
  parameter Temperature temperature0 = 293.15;
  input Current d_current, q_current;
  input Spin speed;
  input Temperature coolant;
  input Flow coolant_flow(start = 0.1);
  output Torque torque;
  output Power power "Electrical", heat "To the coolant";
  output Temperature winding(start = temperature0, fixed = true) "At its ends, where it is hottest";
  output Temperature magnets(start = temperature0, fixed = true);
protected
  Temperature slots(start = temperature0, fixed = true), stator(start = temperature0, fixed = true);
  Temperature jacket(start = temperature0, fixed = true);
  Power copper;
  Torque iron_drag;
equation
  copper = 1.5*resistance*(1 + 0.0039*(slots - 293.15))*(d_current^2 + q_current^2);
  iron_drag = 0.5*tanh(speed/10) + 0.0009*speed;
  torque = 6*0.08*(1 - 0.0011*(magnets - 293.15))*q_current - iron_drag;
  power = (torque + iron_drag)*speed + copper;
  heat = 350*(max(coolant_flow, 0.005)/0.15)^0.8*(jacket - coolant);
  900*der(winding) = 0.4*copper - 18*(winding - slots);
  1600*der(slots) = 0.6*copper + 18*(winding - slots) - 90*(slots - stator);
  9000*der(stator) = 0.85*iron_drag*speed + 90*(slots - stator) + 8*(magnets - stator) - 220*(stator - jacket);
  5500*der(magnets) = 0.15*iron_drag*speed - 8*(magnets - stator);
  6000*der(jacket) = 220*(stator - jacket) - heat;
end Motor;
