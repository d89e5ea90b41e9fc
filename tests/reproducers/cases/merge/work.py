import os, random, sys, shutil, hashlib
seed, phase = int(sys.argv[1]), sys.argv[2]
N=500
if phase=='list':
    seen={}
    for d,ds,fs in os.walk('.'):
        ds.sort()
        for n in sorted(ds+fs):
            p=d+'/'+n; s=os.lstat(p)
            print(p,oct(s.st_mode), os.readlink(p) if os.path.islink(p) else (open(p).read().encode(),seen.setdefault(s.st_ino,p)) if os.path.isfile(p) else '')
    sys.exit()
if phase=='watch':
    t={'0':lambda:os.path.exists('250s/r2'),'1':lambda:not os.path.exists('250s/rm'),'2':lambda:os.path.exists('250s/new'),'3':lambda:os.path.getsize('250s/l')>1}[str(seed%4)]
    import fcntl
    disk=os.open('..',os.O_RDONLY); assert os.major(os.fstat(disk).st_dev)==7 and os.path.ismount('..')
    while not t(): pass
    for p in sys.argv[3:]:
        try: os.kill(int(p),19)
        except OSError: pass
    sys.exit()
def w(p,t,m='w'):
    with open(p,m) as f: f.write(t)
r=random.Random(f'{seed}{phase}')
names=['a','b','c','d','e','d/a','d/b','e/a','e/d','d/e','e/d/a']
for i in range(N):
    t=f'{i:03}/'
    if phase=='1':
        os.makedirs(t+'d'); os.mkdir(t+'e')
        for n in ['a','b','d/a','e/a']: w(t+n,n)
    for k in range(5 if phase=='1' else 16):
        x,y=t+r.choice(names),t+r.choice(names); o=r.randrange(11); v=r.choice(['','a','b',str(k)]); m=r.choice([0o700,0o755,0o750])
        try:
            if o<4: os.rename(x,y)
            elif o==4: os.link(x,y)
            elif o==5: w(x,v)
            elif o==6: w(x,v,'a')
            elif o==7: shutil.rmtree(x) if os.path.isdir(x) else os.unlink(x)
            elif o==8: os.mkdir(x)
            elif o==9: os.chmod(x,m)
            else: shutil.copy2(x,y)
        except OSError: pass
if phase=='1':
    os.mkdir('250s')
    for n in 'r','rm','l': w('250s/'+n,'x')
    os.link('250s/l','250s/l2')
else:
    os.rename('250s/r','250s/r2'); os.unlink('250s/rm'); w('250s/new','n'); w('250s/l','y','a')
