model Inverter "Averaged current control with field weakening, a DC link, and the chips' thermal network"
  import Common.*;
  parameter Torque peak_torque = 320;
  parameter Power peak_power = 140e3;
  input Torque torque_request;
  input Boolean enable;
  input Spin motor_speed;
  input Power motor_power;
  input Voltage dc_voltage(start = 370);
  input Temperature coolant, winding;
  input Flow coolant_flow(start = 0.1);
  output Current d_current(start = 0, fixed = true), q_current(start = 0, fixed = true);
  output Current dc_current(start = 0, fixed = true);
  output Torque available_torque;
  output Power heat "To the coolant";
  output Temperature junction;
protected
  constant Real resistance[3](each unit = "K/W") = {0.004, 0.009, 0.012};
  constant Time lag[3] = {0.008, 0.15, 4};
  constant Real flux(unit = "Wb") = 0.08, inductance(unit = "H") = 160e-6 "Of the motor, as calibrated";
  Real passed[3](each unit = "W", each nominal = 1000, each start = 0, each fixed = true) "Through each layer";
  Current amplitude;
  Power loss;
equation
  available_torque = min(peak_torque, peak_power*min(1, dc_voltage/350)/max(abs(motor_speed), 1))
    *ramp(winding, 453, 423)*ramp(junction, 438, 418);
  0.003*der(q_current) = (if enable then clamp(torque_request, -available_torque, available_torque)/(6*flux) else 0) - q_current;
  0.003*der(d_current) = min(0, (0.55*dc_voltage/(4*max(abs(motor_speed), 1)) - flux)/inductance) - d_current;
  amplitude = sqrt(d_current^2 + q_current^2 + 1);
  loss = 40 + 0.006*dc_voltage*amplitude + 0.003*amplitude^2;
  0.002*der(dc_current) = (motor_power + loss)/max(dc_voltage, 100) - dc_current;
  lag.*der(passed) = fill(loss, 3) - passed;
  heat = passed[3];
  junction = coolant + resistance*passed + heat/(2*glycol*max(coolant_flow, 0.01));
end Inverter;
