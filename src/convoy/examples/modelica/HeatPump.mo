model HeatPump "A reversible refrigerant circuit for the cabin, with a chiller and an electric heater for the battery"
  import Common.*;
  parameter Power capacity = 6000 "What it lifts at full speed, when it evaporates at 0 degC";
  parameter Temperature temperature0 = 293.15;
  input Integer compressor_percent, blower_stage(start = 1);
  input Boolean heats_cabin, chiller_open, heater_on;
  input Temperature cabin, coolant, ambient;
  input Flow air_flow(start = 0.3), coolant_flow(start = 0.1);
  input Voltage dc_voltage(start = 370);
  output Power cabin_heat, battery_heat, power;
  output Current current;
  output Pressure high_pressure;
  output Temperature evaporator(start = temperature0, fixed = true);
protected
  Temperature condenser(start = temperature0, fixed = true);
  Share compressor(start = 0, fixed = true), heater(start = 0, fixed = true), chiller(start = 0, fixed = true);
  Power lifted, work, chilled, outside_heat;

  function vapour_pressure
    input Real kelvin;
    output Real pascal;
  algorithm
    pascal := 3.15e5*exp(2500*(1/273.15 - 1/kelvin));
    annotation(Inline = true);
  end vapour_pressure;
equation
  1.5*der(compressor) = compressor_percent/100 - compressor;
  3*der(heater) = (if heater_on then 1 else 0) - heater;
  2*der(chiller) = (if chiller_open then 1 else 0) - chiller;
  lifted = capacity*compressor*vapour_pressure(evaporator)/vapour_pressure(273.15);
  work = lifted*max(condenser - evaporator, 10)/(0.55*evaporator);
  chilled = chiller*(40 + 500*coolant_flow)*(coolant - evaporator);
  cabin_heat = (40 + 30*blower_stage)*((if heats_cabin then condenser else evaporator) - cabin);
  outside_heat = (60 + 450*air_flow)*((if heats_cabin then evaporator else condenser) - ambient);
  2500*der(evaporator) = chilled - lifted - (if heats_cabin then outside_heat else cabin_heat);
  3500*der(condenser) = lifted + work - (if heats_cabin then cabin_heat else outside_heat);
  high_pressure = vapour_pressure(condenser);
  battery_heat = 4000*heater - chilled;
  power = work + 4000*heater + 40*blower_stage;
  current = power/max(dc_voltage, 100);
end HeatPump;
