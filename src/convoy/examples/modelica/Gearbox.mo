model Gearbox "One fixed gear, whose drag falls as its oil warms"
  import Common.*;
  parameter Share ratio = 9;
  parameter Temperature temperature0 = 293.15;
  input Torque motor_torque;
  input Spin axle_speed;
  input Temperature coolant, ambient;
  output Torque axle_torque;
  output Spin motor_speed;
  output Power heat "To the coolant";
  output Temperature oil(start = temperature0, fixed = true);
protected
  Temperature gears(start = temperature0, fixed = true), housing(start = temperature0, fixed = true);
  Torque friction;
equation
  friction = (2 + 0.02*ratio*abs(motor_torque))*tanh(axle_speed/2) + 0.04*exp((313 - oil)/60)*axle_speed;
  axle_torque = ratio*motor_torque - friction;
  motor_speed = ratio*axle_speed;
  heat = 25*(oil - coolant);
  3500*der(gears) = friction*axle_speed - 300*(gears - oil);
  2500*der(oil) = 300*(gears - oil) - 150*(oil - housing) - heat;
  9000*der(housing) = 150*(oil - housing) - (4 + 0.15*abs(axle_speed))*(housing - ambient);
end Gearbox;
