model Brakes "A booster, and four calipers behind inlet and outlet valves, with discs that fade"
  import Common.*;
  parameter Temperature temperature0 = 293.15;
  input Pressure pressure_request;
  input Integer valve[4](each start = 1);
  input Spin wheel_speed[4];
  input Temperature ambient;
  output Torque torque[4];
  output Temperature disc_temperature "The hottest";
protected
  constant Real bite[4](each unit = "m3") = {17, 17, 8, 8}*1e-5 "Torque for each pascal";
  Pressure master(start = 0, fixed = true), caliper[4](each start = 0, each fixed = true);
  Temperature disc[4](each start = temperature0, each fixed = true);

  function orifice "The root of a pressure drop, made linear about 0"
    input Real drop;
    output Real y;
  algorithm
    y := drop/(drop^2 + 1e10)^0.25;
    annotation(Inline = true);
  end orifice;
equation
  0.04*der(master) = pressure_request - master;
  for i in 1:4 loop
    der(caliper[i]) = if valve[i] > 0 then 15e3*orifice(master - caliper[i])
      elseif valve[i] < 0 then -20e3*orifice(caliper[i]) else 0;
    torque[i] = bite[i]*max(caliper[i], 0)*(1 - 0.4*ramp(disc[i], 600, 950));
    3800*der(disc[i]) = torque[i]*abs(wheel_speed[i]) - (4 + 0.25*abs(wheel_speed[i]))*(disc[i] - ambient);
  end for;
  disc_temperature = max(disc);
end Brakes;
