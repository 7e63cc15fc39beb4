# Recovery at the peak

## The questions

One machine cannot answer these, because four validators on it recover from the halt of KB680, and 100 share its cores and disk:

1. Where does the time go after a halt of 10 s at 100,000 transfers a second, when 1,800 small banks share three validators?
2. Do the fixes end that collapse, and that of an overload (KB682), while the load continues?
3. What do they change in `peak-overload`, `peak-deadlines` and `peak-region-outage`?
