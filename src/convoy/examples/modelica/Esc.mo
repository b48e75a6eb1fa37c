model Esc "The brake controller's 10 ms task: blending with recuperation, anti-lock valves and traction control"
  import Common.*;
  parameter Share ratio = 9 "Of the gearbox";
  input Share pedal;
  input Spin wheel_speed[4];
  input Acceleration acceleration;
  input Torque torque_request, regen_torque;
  output Speed speed(start = 0, fixed = true) "Estimated";
  output Pressure pressure_request(start = 0, fixed = true);
  output Torque regen_request(start = 0, fixed = true), traction_limit(start = 600, fixed = true);
  output Integer valve[4](each start = 1, each fixed = true) "1 builds pressure, 0 holds it, -1 releases it";
  output Integer counter(start = 0, fixed = true);
  output Boolean abs_active(start = false, fixed = true), traction_active(start = false, fixed = true);
protected
  constant Torque full_braking = 5000 "At the wheels, with 100 bar";
  discrete Speed rim[4];
  Integer abs_tasks(start = 0, fixed = true) "Until recuperation is allowed again";
equation
  when sample(0.005, 0.01) then
    rim = {0.01*floor(100*wheel_radius*wheel_speed[i] + 0.5) for i in 1:4};
    // The rear wheels are not driven. While they slip under the brakes, the accelerometer carries the estimate.
    speed = max({0, rim[3], rim[4], pre(speed) + 0.01*(acceleration - 0.1)});
    valve = {if speed < 1.5 or rim[i] > 0.94*speed - 0.2 then 1 elseif rim[i] > 0.88*speed - 0.3 then 0 else -1 for i in 1:4};
    abs_tasks = if min(valve) < 0 then 150 else max(0, pre(abs_tasks) - 1);
    abs_active = abs_tasks > 0;
    regen_request = min(0.8*pedal*full_braking, 1100)/ratio;
    pressure_request = 1e7*max(0, pedal - ratio*regen_torque/full_braking);
    traction_active = max(rim[1], rim[2]) > 1.08*speed + 0.6;
    traction_limit = if traction_active then max(20, 0.95*min(pre(traction_limit), torque_request))
      else min(600, pre(traction_limit) + 1.5);
    counter = mod(pre(counter) + 1, 15);
  end when;
end Esc;
