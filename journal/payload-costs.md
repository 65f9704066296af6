# What a payload costs on its way

## Hashing with libraries

[Kernels of our own](../experiments/own-hashes) hashed pieces 1.5 to 2.9 times as fast, and took about 5% off a voter's CPU. They were taken out, since money rests on these hashes and no one else would keep or check that code.
