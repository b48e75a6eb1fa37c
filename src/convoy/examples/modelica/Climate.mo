model Climate "The thermal controller's 100 ms task, for the compressor, valves, pumps and fans"
  import Common.*;
  parameter Temperature setpoint = 295.15;
  input Temperature cabin, ambient, evaporator, battery_coolant, drive_coolant, winding, junction, oil;
  input Speed speed;
  input Pressure high_pressure(start = 6e5);
  input Boolean wants_cooling, wants_heating;
  input Integer mode "The vehicle's; 0 is off", discharge_kw(start = 100);
  input Share soc(start = 0.8);
  output Integer compressor_percent(start = 0, fixed = true);
  output Integer drive_pump_percent(start = 30, fixed = true), battery_pump_percent(start = 30, fixed = true);
  output Integer fan_stage(start = 0, fixed = true), blower_stage(start = 1, fixed = true);
  output Boolean heats_cabin(start = false, fixed = true), chiller_open(start = false, fixed = true);
  output Boolean heater_on(start = false, fixed = true);
protected
  discrete Real lack(unit = "K") "How far the cabin has yet to go";
  discrete Share integral(start = 0, fixed = true);

  function staged "The stage changes only once the demand is most of a stage away"
    input Real demand;
    input Integer before;
    output Integer stage;
  algorithm
    stage := if abs(demand - before) > 0.8 then integer(demand + 0.5) else before;
  end staged;
equation
  when sample(0.005, 0.1) then
    heats_cabin = ambient < setpoint - 10
      or ambient < setpoint and cabin < setpoint + (if pre(heats_cabin) then 3 else -2);
    lack = if heats_cabin then setpoint - cabin else cabin - setpoint;
    integral = clamp(pre(integral) + 2e-4*clamp(lack, -3, 1), 0, 1);
    chiller_open = wants_cooling and mode > 0;
    heater_on = wants_heating and mode > 0 and soc > 0.15 and discharge_kw > 20
      and battery_coolant < (if pre(heater_on) then 313 else 308);
    compressor_percent = if mode == 0 then 0 else integer(100*ramp(high_pressure, 26e5, 20e5)
      *(if heats_cabin then 1 else ramp(evaporator, 272, 277))*clamp(0.12*lack + integral, if chiller_open then 0.25 else 0, 1));
    blower_stage = staged(1 + 3*ramp(lack, 0, 8), pre(blower_stage));
    fan_stage = staged(3*ramp(speed, 28, 14)*max(ramp(drive_coolant, 315, 335), compressor_percent/100), pre(fan_stage));
    drive_pump_percent = 30 + integer(70*max({ramp(winding, 320, 390), ramp(junction, 330, 390), ramp(oil, 330, 380)}));
    battery_pump_percent = if wants_cooling or wants_heating then 90 else 30;
  end when;
end Climate;
