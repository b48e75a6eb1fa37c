model Bms "The battery controller's 50 ms task, which counts charge and sets power limits from 1 mV readings"
  import Common.*;
  parameter Charge capacity = 180*3600;
  parameter Share soc0 = 0.8 "As stored when it was switched off";
  input Voltage lowest_cell(start = 3.8), highest_cell(start = 3.8);
  input Current current;
  input Temperature coldest, hottest;
  output Share soc(start = soc0, fixed = true);
  output Integer discharge_kw(start = 0, fixed = true), charge_kw(start = 0, fixed = true);
  output Integer counter(start = 0, fixed = true);
  output Boolean contactor_closed(start = false, fixed = true);
  output Boolean wants_cooling(start = false, fixed = true), wants_heating(start = false, fixed = true);
protected
  parameter Real one_c_kw = 0.355*capacity/3600 "The power that empties it in an hour";
  discrete Voltage low(start = 3.8, fixed = true), high(start = 3.8, fixed = true) "Filtered";
equation
  when sample(0.005, 0.05) then
    low = 0.9*pre(low) + 0.1*floor(1000*lowest_cell)/1000;
    high = 0.9*pre(high) + 0.1*floor(1000*highest_cell)/1000;
    soc = pre(soc) - 0.05*floor(10*current + 0.5)/10/capacity;
    contactor_closed = time > 0.2 and low > 2.6 and hottest < 338 "The DC link is charged first";
    discharge_kw = integer(3*one_c_kw*ramp(low, 2.9, 3.3)*ramp(hottest, 333, 323)*ramp(coldest, 233, 283)*ramp(soc, 0.02, 0.15));
    charge_kw = integer(1.2*one_c_kw*ramp(high, 4.2, 4.1)*ramp(hottest, 328, 318)*ramp(coldest, 263, 293));
    wants_cooling = hottest > (if pre(wants_cooling) then 304 else 307);
    wants_heating = coldest < (if pre(wants_heating) then 283 else 278);
    counter = mod(pre(counter) + 1, 15);
  end when;
end Bms;
