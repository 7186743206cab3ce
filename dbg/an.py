import sys,collections
f=sys.argv[1]; mode=sys.argv[2] if len(sys.argv)>2 else 'b'
B={};W=collections.Counter();t0=None
for l in open(f):
    p=l.split();t=float(p[0])
    if p[1]=='O':
        if t0 is None:t0=t
        B[p[2]]=dict(t=t,req=int(p[3]),rows=int(p[4]),sl=int(p[5]),legs=int(p[6]),age=float(p[7]),left=int(p[8]),work=float(p[9]),cap=float(p[10]),tot=float(p[11]),mk=float(p[12]),bef=float(p[13]),svc=int(p[14]),dear=float(p[15]),busy=float(p[16]),ov=float(p[17]),lead=float(p[18]),W=W,A=[],end=None)
        if float(p[15])>=max(b['dear'] for b in B.values()) and p[14]=='0':W=collections.Counter()
        else:B[p[2]]['W']={}
    elif p[1]=='C' and p[2] in B:B[p[2]]['C']=1
    elif p[1]=='W':W[p[2]]+=1
    elif p[1]=='E' and p[2] in B:B[p[2]]['end']=t
    elif p[1]=='A' and p[2] in B:B[p[2]]['A'].append((p[3],p[4],p[5],t-float(p[6]),t,float(p[7]),p[8]=='true',float(p[9])))
top=max(b['dear'] for b in B.values())
big=[b for b in B.values() if b['dear']==top and b['end']]
c=lambda x:str(round(x*100))
if 'b' in mode:
  print('t req/rows/sl age left|run sl join end(cs)|mk bef cap/tot why')
  lo,hi=map(float,sys.argv[3:5]) if len(sys.argv)>3 else (0,999)
  for b in big:
    if not lo<=b['t']-t0<=hi:continue
    e=lambda k:c(max([a[4] for a in b['A'] if a[0]==k]or[b['t']])-b['t'])
    print(f"{b['t']-t0:.1f} {b['req']}/{b['rows']}/{b['sl']}{'L' if b['legs'] else ''}{'C' if 'C' in b else ''}{['','o','s','b'][b['svc']]} {c(b['age'])} {b['left']}|{e('run')} {e('slice')} {e('join')} {c(b['end']-b['t'])}|{c(b['mk'])} {c(b['bef'])} {c(b['cap']/b['tot'])}",*[f'{k}:{v}' for k,v in b['W'].items()],*(['late'] if any(a[6] for a in b['A']) else []),*(['cold'] if any(a[7]>0 and a[0]=='slice' for a in b['A']) else []))
if 'a' in mode:
  for b in sorted([b for b in big if b['svc']<2],key=lambda b:b['t']-b['age']-b['end'])[:3]+big[len(big)//2:][:2]:
    print(f"@{b['t']-t0:.1f}",*[f"{a[0][:2]}{a[1]}p{a[2][-1]}:{c(a[3]-b['t'])}+{c(a[4]-a[3])}/{c(a[5])}{'!' if a[6] else ''}" for a in b['A']])
if 's' in mode:
  g=collections.defaultdict(list)
  for b in big:g[b['svc'],b['rows'],b['sl'],int(b['legs']>0),b.get('C',0)].append(b)
  m=lambda x:sorted(x)[len(x)//2]
  for k,bs in sorted(g.items()):
    e=lambda kk:c(m([max([a[4] for a in b['A'] if a[0]==kk]or[b['t']])-b['t'] for b in bs]))
    print(k,'n',len(bs),'req',m([b['req'] for b in bs]),'age',c(m([b['age'] for b in bs])),e('run'),e('slice'),e('join'),c(m([b['end']-b['t'] for b in bs])),'lead',c(m([b['lead'] for b in bs])))
