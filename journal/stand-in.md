# The stand-in

## Question

Does a network of 48 cascades, with two of them open, carry a 50-fold rise to 20,000 tips/s on machines of two cores, through an epoch
change, power cuts and the loss of a site? What breaks first when cover and further load are added? One machine runs at most
84 relays at a useful load.

A full run is expensive, so a quarter of it comes first: `scenarios/scale/stand-in-quarter.toml` has the same load for each cascade. It
shows whether a relay fits such a machine, whether the reserves open in time, and whether the lab's procedure works.
