model Radiator "The drive's coolant loop: a pump, two jackets, a wax thermostat, and a radiator with a fan"
  import Common.*;
  parameter Area face = 0.3;
  parameter Temperature temperature0 = 293.15;
  input Power inverter_heat, motor_heat, gearbox_heat;
  input Speed speed;
  input Integer pump_percent(start = 30), fan_stage;
  input Temperature ambient;
  output Temperature at_inverter(start = temperature0, fixed = true), at_motor(start = temperature0, fixed = true);
  output Flow coolant_flow(start = 0.05, fixed = true), air_flow;
protected
  constant Integer n = 5;
  Temperature tube[n](each start = temperature0, each fixed = true);
  Speed fan_wind(start = 0, fixed = true);
  Share opening(start = 0, fixed = true);
  Boolean melted(start = false, fixed = true);
equation
  melted = at_motor > 313 or pre(melted) and at_motor > 309;
  8*der(opening) = (if melted then 1 else 0.02) - opening;
  0.6*der(coolant_flow) = 0.002*pump_percent - coolant_flow;
  1.5*der(fan_wind) = 1.4*fan_stage - fan_wind;
  air_flow = 1.2*face*sqrt(0.05 + (0.18*speed)^2 + fan_wind^2);
  0.8*der(at_inverter) = coolant_flow*(opening*tube[n] + (1 - opening)*at_motor - at_inverter) + inverter_heat/glycol;
  2*der(at_motor) = coolant_flow*(at_inverter - at_motor) + (motor_heat + gearbox_heat)/glycol;
  for i in 1:n loop
    0.4*der(tube[i]) = opening*coolant_flow*((if i == 1 then at_motor else tube[i - 1]) - tube[i])
      - 1005/glycol*air_flow/n*(1 - exp(-0.5/air_flow^0.4))*(tube[i] - ambient);
  end for;
end Radiator;
