model Chassis "The body on four slipping tyres, driven at the front through elastic shafts and an open differential"
  // These parts are too stiff to be split at a step of 10 ms. Wheels 1 and 2 are in front, and odd ones on the left.
  import Common.*;
  parameter Mass mass = 1900;
  parameter Area drag_area = 0.62;
  parameter Real shaft_stiffness(unit = "N.m/rad") = 9000;
  input Torque drive_torque, brake_torque[4];
  input Force front_load(start = 5000), rear_load(start = 4300) "On one wheel";
  input Share grade, grip_left(start = 1), grip_right(start = 1);
  input Temperature ambient;
  output Speed speed(start = 0, fixed = true);
  output Acceleration acceleration;
  output Length distance(start = 0, fixed = true);
  output Spin axle_speed(start = 0, fixed = true), wheel_speed[4];
protected
  Spin spin[4](each start = 0, each fixed = true);
  Share slip[4](each start = 0, each fixed = true) "It builds up over 0.25 m of rolling";
  Angle twist(start = 0, fixed = true);
  Torque shaft;
  Force traction[4];
  Speed sliding[4];
  Force load[4] = {front_load, front_load, rear_load, rear_load};
  Share grip[4] = {grip_left, grip_right, grip_left, grip_right};
equation
  4*der(axle_speed) = drive_torque - shaft;
  der(twist) = axle_speed - (spin[1] + spin[2])/2;
  shaft = shaft_stiffness*twist + 70*der(twist);
  for i in 1:4 loop
    sliding[i] = wheel_radius*spin[i] - speed;
    0.25*der(slip[i]) = sliding[i] - sqrt(speed^2 + 0.25)*slip[i];
    // Pacejka's formula. The term in `sliding` is the rubber's damping, which matters near standstill.
    traction[i] = grip[i]*load[i]*sin(1.6*atan(12/sqrt(max(grip[i], 0.01))*(slip[i] + 0.05*sliding[i]/(1 + speed^2/25))));
    1.2*der(spin[i]) = (if i <= 2 then shaft/2 else 0) - wheel_radius*traction[i]
      - (brake_torque[i] + 0.01*load[i]*wheel_radius)*tanh(spin[i]/0.2);
  end for;
  mass*acceleration = sum(traction) - 176.5/ambient*drag_area*speed*abs(speed) - mass*gravity*sin(atan(grade));
  der(speed) = acceleration;
  der(distance) = speed;
  wheel_speed = spin;
end Chassis;
