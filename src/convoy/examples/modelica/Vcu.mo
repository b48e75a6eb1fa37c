model Vcu "The vehicle controller's 10 ms task, which turns the pedals and all limits into one torque request"
  import Common.*;
  parameter Torque peak_torque = 320;
  input Share accelerator;
  input Speed speed;
  input Spin motor_speed;
  input Torque available_torque, traction_limit, regen_request;
  input Power climate_power;
  input Integer discharge_kw, charge_kw, bms_counter, esc_counter;
  input Boolean contactor_closed, abs_active;
  output Torque torque_request(start = 0, fixed = true), regen_torque(start = 0, fixed = true);
  output Integer mode(start = 0, fixed = true) "0 off, 1 standing, 2 driving, 3 recuperating";
  output Boolean enable(start = false, fixed = true);
protected
  Integer last[2](each start = 0, each fixed = true) "The rolling counters";
  Integer silent[2](each start = 0, each fixed = true) "Tasks since each has changed";
  discrete Torque drive, regen;
equation
  when sample(0.005, 0.01) then
    last = {bms_counter, esc_counter};
    silent = {if last[i] == pre(last[i]) then pre(silent[i]) + 1 else 0 for i in 1:2};
    enable = contactor_closed and max(silent) < 100;
    drive = min({accelerator*peak_torque, available_torque, traction_limit,
      0.88*max(0, 1000*discharge_kw - climate_power)/max(motor_speed, 10)});
    regen = if abs_active then 0 else
      ramp(speed, 1, 3)*min({regen_request, available_torque, 1000*charge_kw/max(motor_speed, 10)});
    torque_request = if enable then clamp(drive - regen, pre(torque_request) - 25, pre(torque_request) + 10) else 0;
    regen_torque = max(0, -torque_request);
    mode = if not enable then 0 elseif regen_torque > 1 then 3 elseif speed > 0.1 then 2 else 1;
  end when;
end Vcu;
