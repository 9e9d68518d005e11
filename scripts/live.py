#!/usr/bin/env python3
# live.py BIN 'case' 'up' setting... : settings such as 0=1,2=1 take turns in one run
import sys,os,subprocess,time,json,glob,re,tempfile,shutil,collections,statistics as st
binary,case,up,*sets=sys.argv[1:]
d=tempfile.mkdtemp(dir=os.environ.get('OUT','.'),prefix='live'); d=os.path.abspath(d)
def parse(s): return dict((int(a),int(b)) for a,b in (x.split('=') for x in (os.environ.get('K','')+','+s).split(',') if '=' in x))
def put(s):
    k=parse(s); open(d+'/k2','w').write(' '.join(str(k.get(i,0)) for i in range(32))); os.rename(d+'/k2',d+'/k')
put(sets[0]); R=int(os.environ.get('R',3)); L=int(os.environ.get('L',1)); secs=R*len(sets)*L
env=dict(os.environ,MERIDIAN=binary,TMPDIR=d,MERIDIAN_TRY=d+'/k')
p=subprocess.Popen([os.environ.get('B','scripts/bench.sh'),*case.split(),'--seconds',str(secs),'--','--base-port',os.environ.get('P','20000'),*up.split()],env=env,stdout=subprocess.PIPE,stderr=open(d+'/err','w'))
while p.poll() is None and 'load started' not in open(d+'/err').read(): time.sleep(.02)
t0=time.time()+2
try:
  pids=[n['pid'] for n in json.loads(subprocess.check_output([binary,'status','--json','--cluster',glob.glob(d+'/*/cluster/cluster.toml')[0]]))['nodes']]
  def name(t):
    try: return open(t+'/comm').read().strip()
    except OSError: return ''
  def threads(): return [(i,t,name(t)) for i,pid in enumerate(pids) for t in glob.glob(f'/proc/{pid}/task/*')]
  time.sleep(1); T=threads(); cpus=sorted(os.sched_getaffinity(0)); mine=[int(x) for x in os.environ.get('C','').split()] or cpus
  def snap():
    c=collections.defaultdict(lambda:[0,0,0,0])
    for _,t,n in T:
      try: a=list(map(int,open(t+'/schedstat').read().split()))
      except OSError: continue
      a.append(0)
      n=re.sub(r'-\d+$','',n)
      for i in range(4): c[n][i]+=a[i]
    return c,time.time()
  res=collections.defaultdict(list); when=collections.defaultdict(list); was=0
  def until(t): time.sleep(max(0,t-time.time()))
  for i in range(R*len(sets)):
    s=sets[i%len(sets)]; until(t0+i*L-.12); put(s)
    until(t0+i*L); a,ta=snap(); until(t0+(i+1)*L-.15); b,tb=snap(); when[s].append(2+i*L)
    res[s].append({n:[(y-x)/(tb-ta) for x,y in zip(a[n],b[n])] for n in b})
  r=json.loads(p.communicate()[0].splitlines()[-1]); rate=r['confirmed_per_s']+r['declined_per_s']
  out=[f"== {case} | {up} | {os.environ.get('K','')} {rate:.0f}/s {r['server_cores']:.2f}c p50 {r['transfer_ms']['p50']} p99 {r['transfer_ms']['p99']} missed {r['missed']} viol {r['violations']}"]
  if os.environ.get('V'): out.append(str(r['timeline'][3]))
  for s in sets:
    f=lambda ns,i: st.median(sum(x.get(n,[0]*4)[i] for n in ns) for x in res[s])
    us=lambda *ns: f"{f(ns,0)/1e9:.2f}c/{f(ns,2)/1e3:.1f}k"
    tl=[r['timeline'][t] for t in when[s] if t<len(r['timeline'])]
    lat=' '.join(f"{st.median(x[k] or 0 for x in tl):.2f}" for k in ('p50_ms','p99_ms')) if tl else ''
    if 'callers' in case: rate=st.median(x['confirmed'] for x in tl); lat+=f' {rate:.0f}/s api {f(("api",),0)/1e3/max(1,rate):.1f} {f(("lanes","peers","api","store-log"),0)/1e3/max(1,rate):.1f}us'
    out.append(f"{s} L {us('lanes','peers')} api {us('api')} log {us('store-log')} | {lat}")
  print('\n'.join(out))
except Exception as e:
  print('failed',repr(e),open(d+'/err').read()[-1500:]); p.terminate(); p.wait()
finally:
  for i,f in enumerate(sorted(glob.glob(d+'/k.trace.*'))): shutil.copy(f,f'{d}/../trace.{i}')
  shutil.rmtree(d,ignore_errors=True)
