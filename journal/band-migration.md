# Migration of bands

## The question for real machines

On 32 cores of one machine, pruning, merging and Huffman coding of remote products cost more than the bytes that they save:
`sliding-step-40g` takes 44.1 s with them on 32 nodes, and 40.1 s without. A byte costs several times as much between
machines, and their speeds differ. Which of the three still pay there, do matrices beat positions on 64 machines, and what does a thin
depth cost?

The second question: does one event thread keep up with eight compute threads there, and what do the narrower thin depths gain?
