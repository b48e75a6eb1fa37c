model Driver "Follows a speed trace, looks a second ahead, and holds the brake at a stop"
  import Common.*;
  parameter Real gain(unit = "s/m") = 0.25;
  parameter Time reaction_time = 0.2, trim_time = 4;
  input Speed target, target_ahead, speed;
  output Share accelerator, brake;
protected
  Share foot(start = -0.3, fixed = true) "Above 0 it is on the accelerator";
  Share trim(start = 0, fixed = true) "What drag and the slope have been found to take";
  Share moving, wish;
equation
  moving = ramp(target + target_ahead, 0, 0.3);
  wish = 0.25*(target_ahead - target) + gain*(target - speed) + trim;
  trim_time*der(trim) = moving*gain*(target - speed) - 4*(1 - moving)*trim - 20*(trim - clamp(trim, -0.25, 0.4));
  reaction_time*der(foot) = moving*clamp(wish, -1.5, 1) - 0.3*(1 - moving) - foot;
  accelerator = max(foot, 0);
  brake = 0.55*max(-foot, 0);
end Driver;
