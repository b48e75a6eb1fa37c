package Common "Units and helpers. The models use no library, as the compiler comes with none"
  type Share = Real(unit = "1");
  type Time = Real(unit = "s");
  type Length = Real(unit = "m");
  type Area = Real(unit = "m2");
  type Speed = Real(unit = "m/s");
  type Acceleration = Real(unit = "m/s2");
  type Angle = Real(unit = "rad");
  type Spin = Real(unit = "rad/s");
  type Mass = Real(unit = "kg");
  type Flow = Real(unit = "kg/s");
  type Force = Real(unit = "N");
  type Torque = Real(unit = "N.m");
  type Pressure = Real(unit = "Pa", nominal = 1e6);
  type Power = Real(unit = "W");
  type Voltage = Real(unit = "V");
  type Current = Real(unit = "A", nominal = 100);
  type Charge = Real(unit = "A.s");
  type Temperature = Real(unit = "K", start = 293.15);

  constant Acceleration gravity = 9.81;
  constant Length wheel_radius = 0.33;
  constant Real glycol(unit = "J/(kg.K)") = 3500 "The coolant's specific heat";

  function clamp
    input Real x, low, high;
    output Real y;
  algorithm
    y := min(high, max(low, x));
    annotation(Inline = true);
  end clamp;

  function ramp "0 at `off` and 1 at `on`, with a straight line between"
    input Real x, off, on;
    output Real y;
  algorithm
    y := min(1, max(0, (x - off)/(on - off)));
    annotation(Inline = true);
  end ramp;
end Common;
