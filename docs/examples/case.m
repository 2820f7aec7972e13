function mpc = case3
% An import at bus 1 supplies a city over two circuits.
mpc.version = '2';
mpc.baseMVA = 100;
% bus type Pd Qd Gs Bs area Vm Va baseKV zone Vmax Vmin
mpc.bus = [
  1 2   0 0 0 0 1 1 0 220 1 1.1 0.9;
  2 1 300 0 0 0 1 1 0 220 1 1.1 0.9;
  3 3 400 0 0 0 1 1 0 220 2 1.1 0.9;
];
% bus Pg Qg Qmax Qmin Vg mBase status Pmax Pmin
mpc.gen = [
  1 300 0 0 0 1 100 1 320 0;
  3 400 0 0 0 1 100 1 800 0;
];
% from to r x b rateA rateB rateC ratio angle status angmin angmax
mpc.branch = [
  1 2 0 0.1 0 350 350 350 0 0 1 -360 360;
  1 2 0 0.1 0 350 350 350 0 0 1 -360 360;
  2 3 0 0.1 0 400 400 400 0 0 1 -360 360;
];
