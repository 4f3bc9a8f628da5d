# The fifth release's fleet on real machines

## Question for other machines

The planner has changed since [thousand-slots.md](thousand-slots.md): the executors now prove the oldest epoch's first job without workers, and fewer late
leaves are copied. The replicas also poll the executors for timelines now. Do the rows on 133, 277 and 1,005 real slots still meet their targets?
