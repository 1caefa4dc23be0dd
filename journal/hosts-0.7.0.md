# The new data path on 31 hosts

## The question

Release 0.6.0 refused 21% of market close with ten replicas killed, and 39% of the usual load with ten silent liars, while cores were idle.
One machine cannot carry those rates for 31 replicas. Do votes on availability and the executor's own thread end the refusals at full size,
and which resource gives out next?
