model Suspension "Heave, pitch and the hop of both axles on an uneven road, which give the wheels' loads"
  import Common.*;
  parameter Mass mass = 1900;
  parameter Length roughness = 0.002;
  input Length distance;
  input Speed speed;
  input Acceleration acceleration;
  input Share grade;
  output Force front_load, rear_load "On one wheel";
  output Angle pitch(start = 0, fixed = true) "Nose up";
  output Acceleration heave_acceleration;
protected
  constant Length arm[2] = {1.3, -1.5} "From the centre of mass to each axle";
  constant Length height = 0.52;
  constant Time catch_up = 1;
  Length heave(start = 0, fixed = true), hop[2](each start = 0, each fixed = true), road[2];
  Length position(start = 0, fixed = true);
  Speed heave_rate(start = 0, fixed = true), hop_rate[2](each start = 0, each fixed = true);
  Spin pitch_rate(start = 0, fixed = true);
  Force spring[2], tyre[2] "Beyond the load at rest";
equation
  der(position) = speed + (distance - position)/catch_up "The chassis's, without its jump at each exchange";
  for i in 1:2 loop
    road[i] = roughness*(2*sin(0.21*(position + arm[i])) + sin(0.77*(position + arm[i])) + 0.3*sin(2.3*(position + arm[i])));
    spring[i] = mass*(36*(hop[i] - heave - arm[i]*pitch) + 3*(hop_rate[i] - heave_rate - arm[i]*pitch_rate));
    tyre[i] = 5e5*(road[i] - hop[i]);
    der(hop[i]) = hop_rate[i];
    90*der(hop_rate[i]) = tyre[i] - spring[i];
  end for;
  mass*heave_acceleration = sum(spring);
  der(heave) = heave_rate;
  der(heave_rate) = heave_acceleration;
  der(pitch) = pitch_rate;
  1.7*mass*der(pitch_rate) = arm*spring + mass*height*(acceleration + gravity*grade);
  front_load = max(0, -arm[2]/(arm[1] - arm[2])*mass*gravity + tyre[1])/2;
  rear_load = max(0, arm[1]/(arm[1] - arm[2])*mass*gravity + tyre[2])/2;
end Suspension;
