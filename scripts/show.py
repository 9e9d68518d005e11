#!/usr/bin/env python3
import sys,glob
ev=sorted((int(l.split()[0]),i,l.split(None,1)[1].strip()) for i in range(3) for l in open(f'trace.{i}'))
p=int(sys.argv[1]); t0=(ev[len(ev)//2][0]//p+int(sys.argv[3]))*p
for n in range(int(sys.argv[4]) if len(sys.argv)>4 else 3):
  print('node',n, '; '.join(f"{t-t0} {w.replace(', ',' ').replace(' [0 0 0 0 0 0]','').replace(' 0 0 0]',']')}" for t,i,w in ev if i==n and t0-400<=t<t0+int(sys.argv[2])))
