model Cabin "Air, seats, dashboard, glass and roof, in sun and wind"
  import Common.*;
  parameter Share size = 1;
  parameter Integer occupants = 1;
  parameter Temperature temperature0 = 293.15;
  input Power heat;
  input Real sun(unit = "W/m2");
  input Speed speed;
  input Integer blower_stage(start = 1);
  input Temperature ambient;
  output Temperature air(start = temperature0, fixed = true), glass(start = temperature0, fixed = true);
protected
  Temperature seats(start = temperature0, fixed = true), dashboard(start = temperature0, fixed = true);
  Temperature roof(start = temperature0, fixed = true);
  Real wind(unit = "W/K");
equation
  wind = 25 + 9*abs(speed);
  6000*der(air) = (heat + 90*occupants)/size + 35*(seats - air) + 15*(dashboard - air) + 22*(glass - air)
    + 10*(roof - air) + 3*blower_stage*(ambient - air);
  40000*der(seats) = 0.3*sun - 35*(seats - air);
  9000*der(dashboard) = 0.4*sun - 15*(dashboard - air);
  18000*der(glass) = 0.2*sun - 22*(glass - air) - wind*(glass - ambient);
  12000*der(roof) = 1.2*sun - 10*(roof - air) - wind*(roof - ambient);
end Cabin;
